package com.larkspur;

/** The customer's earlier visits and bookings. */
public final class History {
  public String firstChannel = "";
  public String lastChannel = "";
  public String landingPage = "";
  public String previousPage = "";
  public String lastDevice = "";
  public String lastAddress = "";
  public String lastSearch = "";
  public String lastBookingReference = "";
  public String lastOrigin = "";
  public String lastDestination = "";
  public String lastOperator = "";
  public String lastFareName = "";
  public String lastPaymentMethod = "";
  public String usualRoute = "";
  public String usualClass = "";
  public String abandonedOffer = "";
  public String lastRefundReason = "";
  public String lastComplaint = "";
  public String lastSurveyAnswer = "";
  public String experiments = "";
  public long visits;
  public long searches;
  public long bookings;
  public long cancellations;
  public long refunds;
  public long delayClaims;
  public long lifetimeSpendCents;
  public long firstVisitAtMillis;
  public long lastVisitAtMillis;
  public long lastBookingAtMillis;

  void showOn(Page page) {
    page.show("firstChannel", firstChannel);
    page.show("lastChannel", lastChannel);
    page.show("landingPage", landingPage);
    page.show("previousPage", previousPage);
    page.show("lastDevice", lastDevice);
    page.show("lastAddress", lastAddress);
    page.show("lastSearch", lastSearch);
    page.show("lastBookingReference", lastBookingReference);
    page.show("lastOrigin", lastOrigin);
    page.show("lastDestination", lastDestination);
    page.show("lastOperator", lastOperator);
    page.show("lastFareName", lastFareName);
    page.show("lastPaymentMethod", lastPaymentMethod);
    page.show("usualRoute", usualRoute);
    page.show("usualClass", usualClass);
    page.show("abandonedOffer", abandonedOffer);
    page.show("lastRefundReason", lastRefundReason);
    page.show("lastComplaint", lastComplaint);
    page.show("lastSurveyAnswer", lastSurveyAnswer);
    page.show("experiments", experiments);
    page.show("visits", visits);
    page.show("searches", searches);
    page.show("bookings", bookings);
    page.show("cancellations", cancellations);
    page.show("refunds", refunds);
    page.show("delayClaims", delayClaims);
    page.show("lifetimeSpendCents", lifetimeSpendCents);
    page.show("firstVisitAtMillis", firstVisitAtMillis);
    page.show("lastVisitAtMillis", lastVisitAtMillis);
    page.show("lastBookingAtMillis", lastBookingAtMillis);
  }
}
