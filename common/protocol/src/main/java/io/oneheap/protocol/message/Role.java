package io.oneheap.protocol.message;

import io.oneheap.protocol.net.Address;
import java.util.List;

/**
 * What a server tells nodes about itself.
 *
 * @param heap the random number drawn when the heap was created, or 0 if the server has none yet
 * @param active whether this server serves {@code view} now
 * @param self this server's index in {@code servers}
 * @param servers all the servers of its stripe
 */
public record Role(long heap, long view, boolean active, int self, List<Address> servers) {}
