/** Runs the jcstress tests, which are in the packages of the classes that they race. */
package io.oneheap.stresstests;
