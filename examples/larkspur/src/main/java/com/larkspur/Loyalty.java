package com.larkspur;

/** The customer's standing in the loyalty scheme. */
public final class Loyalty {
  public String scheme = "";
  public String memberNumber = "";
  public String nameOnCard = "";
  public String tier = "";
  public String nextTier = "";
  public String status = "";
  public String homeLounge = "";
  public String loungePass = "";
  public String upgradeVoucher = "";
  public String companionVoucher = "";
  public String partnerAirline = "";
  public String partnerAirlineNumber = "";
  public String partnerHotel = "";
  public String partnerHotelNumber = "";
  public String referralCode = "";
  public String referredBy = "";
  public String household = "";
  public String currentOffer = "";
  public String lastReward = "";
  public String charity = "";
  public long points;
  public long pendingPoints;
  public long expiringPoints;
  public long lifetimePoints;
  public long tierPoints;
  public long journeysThisYear;
  public long spendThisYearCents;
  public long joinedAtMillis;
  public long tierExpiresAtMillis;
  public long pointsExpireAtMillis;

  void showOn(Page page) {
    page.show("scheme", scheme);
    page.show("memberNumber", memberNumber);
    page.show("nameOnCard", nameOnCard);
    page.show("tier", tier);
    page.show("nextTier", nextTier);
    page.show("status", status);
    page.show("homeLounge", homeLounge);
    page.show("loungePass", loungePass);
    page.show("upgradeVoucher", upgradeVoucher);
    page.show("companionVoucher", companionVoucher);
    page.show("partnerAirline", partnerAirline);
    page.show("partnerAirlineNumber", partnerAirlineNumber);
    page.show("partnerHotel", partnerHotel);
    page.show("partnerHotelNumber", partnerHotelNumber);
    page.show("referralCode", referralCode);
    page.show("referredBy", referredBy);
    page.show("household", household);
    page.show("currentOffer", currentOffer);
    page.show("lastReward", lastReward);
    page.show("charity", charity);
    page.show("points", points);
    page.show("pendingPoints", pendingPoints);
    page.show("expiringPoints", expiringPoints);
    page.show("lifetimePoints", lifetimePoints);
    page.show("tierPoints", tierPoints);
    page.show("journeysThisYear", journeysThisYear);
    page.show("spendThisYearCents", spendThisYearCents);
    page.show("joinedAtMillis", joinedAtMillis);
    page.show("tierExpiresAtMillis", tierExpiresAtMillis);
    page.show("pointsExpireAtMillis", pointsExpireAtMillis);
  }
}
