/** Joins a Spring Boot application to the heap. */
@NullMarked
package io.oneheap.spring;

import org.jspecify.annotations.NullMarked;
