/** One call on a shared object, or one rendering, reads one moment. */
package io.oneheap.systemtests.calls;
