package com.larkspur;

/** One traveller on the booking. */
public final class Passenger {
  public String title = "";
  public String givenName = "";
  public String middleNames = "";
  public String familyName = "";
  public String nationality = "";
  public String documentType = "";
  public String documentNumber = "";
  public String documentCountry = "";
  public String email = "";
  public String phone = "";
  public String ageGroup = "";
  public String railcardType = "";
  public String railcardNumber = "";
  public String seatPreference = "";
  public String mealPreference = "";
  public String assistanceNeeds = "";
  public String emergencyContact = "";
  public String emergencyPhone = "";
  public String ticketDelivery = "";
  public String notes = "";
  public long birthDay;
  public long documentExpiryDay;
  public long railcardExpiryDay;
  public long fareCents;
  public long discountCents;
  public long bags;
  public long bicycles;
  public long pets;
  public long addedAtMillis;
  public long verifiedAtMillis;

  void showOn(Page page) {
    page.show("title", title);
    page.show("givenName", givenName);
    page.show("middleNames", middleNames);
    page.show("familyName", familyName);
    page.show("nationality", nationality);
    page.show("documentType", documentType);
    page.show("documentNumber", documentNumber);
    page.show("documentCountry", documentCountry);
    page.show("email", email);
    page.show("phone", phone);
    page.show("ageGroup", ageGroup);
    page.show("railcardType", railcardType);
    page.show("railcardNumber", railcardNumber);
    page.show("seatPreference", seatPreference);
    page.show("mealPreference", mealPreference);
    page.show("assistanceNeeds", assistanceNeeds);
    page.show("emergencyContact", emergencyContact);
    page.show("emergencyPhone", emergencyPhone);
    page.show("ticketDelivery", ticketDelivery);
    page.show("notes", notes);
    page.show("birthDay", birthDay);
    page.show("documentExpiryDay", documentExpiryDay);
    page.show("railcardExpiryDay", railcardExpiryDay);
    page.show("fareCents", fareCents);
    page.show("discountCents", discountCents);
    page.show("bags", bags);
    page.show("bicycles", bicycles);
    page.show("pets", pets);
    page.show("addedAtMillis", addedAtMillis);
    page.show("verifiedAtMillis", verifiedAtMillis);
  }
}
