/** Many reads as one moment, and many writes as one batch. */
package io.oneheap.systemtests.atomicity;
