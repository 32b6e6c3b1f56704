#include <jni.h>

JNIEXPORT jboolean JNICALL Java_check_States_isSame(JNIEnv *env, jclass type, jstring one, jobject other) {
  return (*env)->IsSameObject(env, one, other);
}
