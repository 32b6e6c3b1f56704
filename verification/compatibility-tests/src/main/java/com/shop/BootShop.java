package com.shop;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

/** Starts Spring Boot, makes one request of itself, prints the answer and ends. */
@SpringBootApplication
@RestController
public class BootShop {
  @GetMapping("/visit")
  String visit() {
    return System.getProperty("shop") == null ? "closed" : Shop.open().visit();
  }

  public static void main(String[] arguments) {
    try (var context =
        SpringApplication.run(BootShop.class, "--server.address=127.0.0.1", "--server.port=0")) {
      String port = context.getEnvironment().getProperty("local.server.port");
      String address = "http://127.0.0.1:" + port + "/visit";
      System.out.println(RestClient.create().get().uri(address).retrieve().body(String.class));
    }
  }
}
