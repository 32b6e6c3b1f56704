/** Classes that the tests' nodes leave out of the agent's packages. */
package io.oneheap.unwoven;
