/** What a task inherits from the thread that hands it over. */
package io.oneheap.systemtests.tasks;
