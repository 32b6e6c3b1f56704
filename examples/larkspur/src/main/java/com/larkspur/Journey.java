package com.larkspur;

/** One direction of the trip. */
public final class Journey {
  public String origin = "";
  public String originPlatform = "";
  public String destination = "";
  public String destinationPlatform = "";
  public String via = "";
  public String operator = "";
  public String serviceName = "";
  public String trainType = "";
  public String travelClass = "";
  public String fareName = "";
  public String fareRules = "";
  public String refundTerms = "";
  public String exchangeTerms = "";
  public String routeRestriction = "";
  public String catering = "";
  public String facilities = "";
  public String accessibility = "";
  public String connectionAdvice = "";
  public String disruptionNotice = "";
  public String offerToken = "";
  public long departsAtMillis;
  public long arrivesAtMillis;
  public long distanceMetres;
  public long changes;
  public long baseFareCents;
  public long taxCents;
  public long feeCents;
  public long carbonGrams;
  public long quotedAtMillis;
  public long offerExpiresAtMillis;

  void showOn(Page page) {
    page.show("origin", origin);
    page.show("originPlatform", originPlatform);
    page.show("destination", destination);
    page.show("destinationPlatform", destinationPlatform);
    page.show("via", via);
    page.show("operator", operator);
    page.show("serviceName", serviceName);
    page.show("trainType", trainType);
    page.show("travelClass", travelClass);
    page.show("fareName", fareName);
    page.show("fareRules", fareRules);
    page.show("refundTerms", refundTerms);
    page.show("exchangeTerms", exchangeTerms);
    page.show("routeRestriction", routeRestriction);
    page.show("catering", catering);
    page.show("facilities", facilities);
    page.show("accessibility", accessibility);
    page.show("connectionAdvice", connectionAdvice);
    page.show("disruptionNotice", disruptionNotice);
    page.show("offerToken", offerToken);
    page.show("departsAtMillis", departsAtMillis);
    page.show("arrivesAtMillis", arrivesAtMillis);
    page.show("distanceMetres", distanceMetres);
    page.show("changes", changes);
    page.show("baseFareCents", baseFareCents);
    page.show("taxCents", taxCents);
    page.show("feeCents", feeCents);
    page.show("carbonGrams", carbonGrams);
    page.show("quotedAtMillis", quotedAtMillis);
    page.show("offerExpiresAtMillis", offerExpiresAtMillis);
  }
}
