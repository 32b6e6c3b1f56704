package com.shop;

import com.google.gson.Gson;
import io.oneheap.Heap;
import tools.jackson.databind.json.JsonMapper;

/** The application. It is the same however it is packaged. */
public record Shop(Customer customer, Wallet wallet) {
  /** Returns the shop that {@code -Dshop} names. */
  public static Shop open() {
    return Heap.connect()
        .root(
            System.getProperty("shop"),
            () ->
                new Shop(
                    Customer.builder().name("Ada").stamps(new int[2]).build(), new Wallet("Ada")));
  }

  /** Changes the shop, and says how it then looks to its own code, to Gson and to Jackson. */
  public String visit() {
    wallet.pay(customer.visit());
    return String.join(
        " | ",
        customer.toString(),
        wallet.describe(),
        new Gson().toJson(customer),
        JsonMapper.shared().writeValueAsString(customer));
  }
}
