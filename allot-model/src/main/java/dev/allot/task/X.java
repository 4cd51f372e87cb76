package dev.allot.task;
public final class X {
  public static final boolean TRACE = System.getProperty("tr")!=null;
  public static final int[] T = TRACE? java.util.Arrays.stream(System.getProperty("tr").split(",")).mapToInt(Integer::parseInt).toArray():null;
  public static final ThreadLocal<StringBuilder> OUT = ThreadLocal.withInitial(StringBuilder::new);
  static final ThreadLocal<java.util.Map<String,Double>> V=ThreadLocal.withInitial(java.util.HashMap::new);
  public static final ThreadLocal<Long> T0=new ThreadLocal<>(); public static void set(String x){T0.set(0L);var m=V.get();m.clear();x=x.replace("H","G,noup=0.04").replace("G","F,wl,wr,part2").replace("F","need1,far,nadd,rs,mod,head,leaves,capk").replace("E","D,half,mig").replace("D","C,st,part,loan").replace("C","B,ch,grow,nofloor,sv,ky,sl").replace("B","A,vict,dr,hold,kr,sp,gap=2,wait,mem,dbl").replace("A","late,ahead,capw,nolap,len,shut,strand,stay,nobf,off,gap");for(String s:x.split(","))m.put(s.split("=")[0],s.contains("=")?Double.parseDouble(s.split("=")[1]):1);}
  public static boolean on(String s){return v(s,0)!=0;}
  public static double v(String s,double d){var m=V.get(); if(m.isEmpty())set(System.getProperty("x","-")); Double x=m.get(s);return x==null?d:x;}
  public static final int LANE=Integer.getInteger("lane",-1);
  public static void log(String s){OUT.get().append(s).append('\n');}
}
