package com.larkspur;

/** How the customer likes to travel and to be contacted. */
public final class Preferences {
  public String language = "";
  public String currency = "";
  public String timeZone = "";
  public String dateFormat = "";
  public String theme = "";
  public String homeStation = "";
  public String workStation = "";
  public String travelClass = "";
  public String seatPosition = "";
  public String seatDirection = "";
  public String coachType = "";
  public String meal = "";
  public String ticketFormat = "";
  public String receiptFormat = "";
  public String alertChannel = "";
  public String newsletter = "";
  public String calendarApp = "";
  public String walletApp = "";
  public String accessibility = "";
  public String cookieConsent = "";
  public long reminderLeadSeconds;
  public long delayAlertSeconds;
  public long minTransferSeconds;
  public long maxWalkMetres;
  public long budgetCents;
  public long textScalePercent;
  public long quietFromMinute;
  public long quietUntilMinute;
  public long consentedAtMillis;
  public long updatedAtMillis;

  void showOn(Page page) {
    page.show("language", language);
    page.show("currency", currency);
    page.show("timeZone", timeZone);
    page.show("dateFormat", dateFormat);
    page.show("theme", theme);
    page.show("homeStation", homeStation);
    page.show("workStation", workStation);
    page.show("travelClass", travelClass);
    page.show("seatPosition", seatPosition);
    page.show("seatDirection", seatDirection);
    page.show("coachType", coachType);
    page.show("meal", meal);
    page.show("ticketFormat", ticketFormat);
    page.show("receiptFormat", receiptFormat);
    page.show("alertChannel", alertChannel);
    page.show("newsletter", newsletter);
    page.show("calendarApp", calendarApp);
    page.show("walletApp", walletApp);
    page.show("accessibility", accessibility);
    page.show("cookieConsent", cookieConsent);
    page.show("reminderLeadSeconds", reminderLeadSeconds);
    page.show("delayAlertSeconds", delayAlertSeconds);
    page.show("minTransferSeconds", minTransferSeconds);
    page.show("maxWalkMetres", maxWalkMetres);
    page.show("budgetCents", budgetCents);
    page.show("textScalePercent", textScalePercent);
    page.show("quietFromMinute", quietFromMinute);
    page.show("quietUntilMinute", quietUntilMinute);
    page.show("consentedAtMillis", consentedAtMillis);
    page.show("updatedAtMillis", updatedAtMillis);
  }
}
