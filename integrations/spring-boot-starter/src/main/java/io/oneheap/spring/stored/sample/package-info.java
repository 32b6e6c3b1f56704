/**
 * What a node plays with before it takes requests. The agent weaves these like a program's classes.
 * No root reaches their objects, but the heap keeps their types, so no field may change its type.
 */
@NullMarked
package io.oneheap.spring.stored.sample;

import org.jspecify.annotations.NullMarked;
