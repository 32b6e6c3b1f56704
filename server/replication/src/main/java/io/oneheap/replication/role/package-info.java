/** The active and the mirror, and the rules by which a server changes between them. */
@NullMarked
package io.oneheap.replication.role;

import org.jspecify.annotations.NullMarked;
