# JNA finds classes, fields and callbacks by their names.
-keep class com.sun.jna.** { *; }
-keep class lanternway.** { *; }
-dontwarn java.awt.**
