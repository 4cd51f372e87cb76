package dev.allot.task;
import java.util.*;
public final class X {
  static final ThreadLocal<Map<String,Double>> V=ThreadLocal.withInitial(HashMap::new);
  public static final int[] T = System.getProperty("tr")==null?null:Arrays.stream(System.getProperty("tr").split(",")).mapToInt(Integer::parseInt).toArray();
  public static final String LANE=System.getProperty("lane");
  public static final ThreadLocal<java.util.function.DoubleSupplier> NOW=new ThreadLocal<>();
  public static final ThreadLocal<TreeMap<Double,StringBuilder>> LOG=ThreadLocal.withInitial(TreeMap::new);
  public static void set(String x){var m=V.get();m.clear();x=x.replace("K","f,price,lab,bank,fn,peak");for(String s:x.split(","))m.put(s.split("=")[0],s.contains("=")?Double.parseDouble(s.split("=")[1]):1);}
  public static boolean on(String s){return v(s,0)!=0;}
  public static double v(String s,double d){Double x=V.get().get(s);return x==null?d:x;}
  public static boolean at(double s){return T==null?s>=0&&(s<4||(int)s%10==0):s>=T[0]&&s<=T[1]&&((int)s-T[0])%T[2]==0;}
  public static double now(){return NOW.get()==null?-1:NOW.get().getAsDouble();}
  public static void log(double t,String s){LOG.get().computeIfAbsent(t,_->new StringBuilder()).append(String.format("%.2f ",t)).append(s).append('\n');}
  public static void ev(java.util.function.Supplier<String> s){if(T!=null&&on("ev")&&now()>=T[0]&&now()<=T[1])log(now(),s.get());}
}
