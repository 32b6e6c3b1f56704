<%@ page session="true" %>${pageContext.request.remoteUser} ${sessionScope.basket.items} ${_csrf.token}
