package io.oneheap.compatibility;

import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.catalina.startup.Tomcat;

/** Deploys a WAR in Tomcat, with no connector, and ends. */
public final class Container {
  private Container() {}

  public static void main(String[] arguments) throws Exception {
    Path war = Path.of(arguments[0]);
    Path base = Files.createTempDirectory(war.getParent(), "tomcat");
    Files.createDirectory(base.resolve("webapps"));
    Tomcat tomcat = new Tomcat();
    tomcat.setBaseDir(base.toString());
    tomcat.setAddDefaultWebXmlToWebapp(false);
    tomcat.addWebapp("", war.toString());
    tomcat.start();
    tomcat.stop();
  }
}
