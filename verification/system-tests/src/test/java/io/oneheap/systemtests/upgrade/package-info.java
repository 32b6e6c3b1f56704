/** Data that earlier releases stored. */
package io.oneheap.systemtests.upgrade;
