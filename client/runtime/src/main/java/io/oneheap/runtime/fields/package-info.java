/**
 * The fields of woven classes: their slots, and their use by accessors, reflection, method handles
 * and copying.
 */
@NullMarked
package io.oneheap.runtime.fields;

import org.jspecify.annotations.NullMarked;
