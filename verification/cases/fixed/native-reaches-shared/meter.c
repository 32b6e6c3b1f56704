#include <jni.h>
#include <pthread.h>

static jint add_one(JNIEnv *env, jobject meter) {
  jfieldID count = (*env)->GetFieldID(env, (*env)->GetObjectClass(env, meter), "count", "I");
  jint before = (*env)->GetIntField(env, meter, count);
  (*env)->SetIntField(env, meter, count, before + 1);
  return before;
}

JNIEXPORT jint JNICALL Java_check_Meter_00024Keeper_addOne(JNIEnv *env, jclass type) {
  jfieldID meter = (*env)->GetStaticFieldID(env, type, "meter", "Lcheck/Meter;");
  return add_one(env, (*env)->GetStaticObjectField(env, type, meter));
}

JNIEXPORT jint JNICALL Java_check_Meter_00024Driver_addOne(JNIEnv *env, jclass type, jobject source) {
  jmethodID get = (*env)->GetMethodID(env, (*env)->GetObjectClass(env, source), "get", "()Ljava/lang/Object;");
  jobject meter = (*env)->CallObjectMethod(env, source, get);
  return (*env)->ExceptionCheck(env) ? -1 : add_one(env, meter);
}

struct job {
  JavaVM *jvm;
  jobject source;
  jint result;
};

static void *work(void *argument) {
  struct job *job = argument;
  JNIEnv *env;
  (*job->jvm)->AttachCurrentThread(job->jvm, (void **)&env, NULL);
  job->result = Java_check_Meter_00024Driver_addOne(env, NULL, job->source);
  (*job->jvm)->DetachCurrentThread(job->jvm);
  return NULL;
}

JNIEXPORT jint JNICALL Java_check_Meter_00024Driver_addOneOnOwnThread(JNIEnv *env, jclass type, jobject source) {
  struct job job = {.source = (*env)->NewGlobalRef(env, source)};
  pthread_t thread;
  (*env)->GetJavaVM(env, &job.jvm);
  pthread_create(&thread, NULL, work, &job);
  pthread_join(thread, NULL);
  (*env)->DeleteGlobalRef(env, job.source);
  return job.result;
}

JNIEXPORT jint JNICALL Java_library_Probe_count(JNIEnv *env, jclass type) {
  jclass source = (*env)->FindClass(env, "check/Meter$Source");
  jfieldID field = (*env)->GetStaticFieldID(env, source, "meter", "Lcheck/Meter;");
  jobject meter = (*env)->GetStaticObjectField(env, source, field);
  return (*env)->GetIntField(env, meter, (*env)->GetFieldID(env, (*env)->GetObjectClass(env, meter), "count", "I"));
}
