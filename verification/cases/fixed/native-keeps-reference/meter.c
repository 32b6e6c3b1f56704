#include <jni.h>

static jobject kept;

JNIEXPORT void JNICALL Java_check_Meter_keep(JNIEnv *env, jclass type, jobject meter) {
  kept = (*env)->NewGlobalRef(env, meter);
}

JNIEXPORT jint JNICALL Java_check_Meter_addOne(JNIEnv *env, jclass type) {
  jfieldID count = (*env)->GetFieldID(env, type, "count", "I");
  jint before = (*env)->GetIntField(env, kept, count);
  (*env)->SetIntField(env, kept, count, before + 1);
  return before;
}
