/** An operator's connection to a server, and the probes that ask about its health. */
@NullMarked
package io.oneheap.admin.client;

import org.jspecify.annotations.NullMarked;
