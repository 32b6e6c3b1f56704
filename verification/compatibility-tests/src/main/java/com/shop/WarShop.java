package com.shop;

import jakarta.servlet.ServletContextEvent;
import jakarta.servlet.ServletContextListener;
import jakarta.servlet.annotation.WebListener;

/** Visits the shop as a servlet container deploys it. */
@WebListener
public class WarShop implements ServletContextListener {
  @Override
  public void contextInitialized(ServletContextEvent event) {
    System.out.println(Shop.open().visit());
  }
}
