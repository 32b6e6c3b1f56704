/** What a new user meets first: sharing, saving, the setup errors, and the commands. */
@NullMarked
package io.oneheap.systemtests.basics;

import org.jspecify.annotations.NullMarked;
