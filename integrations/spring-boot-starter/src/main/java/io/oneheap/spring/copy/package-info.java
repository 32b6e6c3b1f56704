/** Copies of attributes that cannot be shared, such as Spring's own. Not for programs. */
@NullMarked
package io.oneheap.spring.copy;

import org.jspecify.annotations.NullMarked;
