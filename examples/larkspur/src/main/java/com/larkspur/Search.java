package com.larkspur;

/** What the customer last searched for. */
public final class Search {
  public String queryText = "";
  public String from = "";
  public String to = "";
  public String via = "";
  public String avoid = "";
  public String tripType = "";
  public String travelClass = "";
  public String railcards = "";
  public String operators = "";
  public String sortOrder = "";
  public String currency = "";
  public String promoCode = "";
  public String campaign = "";
  public String referrer = "";
  public String channel = "";
  public String timeZone = "";
  public String outboundWindow = "";
  public String inboundWindow = "";
  public String resultsToken = "";
  public String nextPageToken = "";
  public long leaveAfterMillis;
  public long returnAfterMillis;
  public long adults;
  public long children;
  public long maxChanges;
  public long maxPriceCents;
  public long minTransferSeconds;
  public long results;
  public long cheapestCents;
  public long searchedAtMillis;

  void showOn(Page page) {
    page.show("queryText", queryText);
    page.show("from", from);
    page.show("to", to);
    page.show("via", via);
    page.show("avoid", avoid);
    page.show("tripType", tripType);
    page.show("travelClass", travelClass);
    page.show("railcards", railcards);
    page.show("operators", operators);
    page.show("sortOrder", sortOrder);
    page.show("currency", currency);
    page.show("promoCode", promoCode);
    page.show("campaign", campaign);
    page.show("referrer", referrer);
    page.show("channel", channel);
    page.show("timeZone", timeZone);
    page.show("outboundWindow", outboundWindow);
    page.show("inboundWindow", inboundWindow);
    page.show("resultsToken", resultsToken);
    page.show("nextPageToken", nextPageToken);
    page.show("leaveAfterMillis", leaveAfterMillis);
    page.show("returnAfterMillis", returnAfterMillis);
    page.show("adults", adults);
    page.show("children", children);
    page.show("maxChanges", maxChanges);
    page.show("maxPriceCents", maxPriceCents);
    page.show("minTransferSeconds", minTransferSeconds);
    page.show("results", results);
    page.show("cheapestCents", cheapestCents);
    page.show("searchedAtMillis", searchedAtMillis);
  }
}
